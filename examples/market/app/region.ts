export const EQUIPMENT_TYPES = ["Van", "Reefer", "Flatbed", "Tanker"];

/** The area that the market serves. */
export const REGION = { south: 35, west: -97, north: 46, east: -80 };

export const HUBS = [
  { name: "Chicago", latitude: 41.9, longitude: -87.6 },
  { name: "Columbus", latitude: 40, longitude: -83 },
  { name: "Des Moines", latitude: 41.6, longitude: -93.6 },
  { name: "Detroit", latitude: 42.3, longitude: -83 },
  { name: "Indianapolis", latitude: 39.8, longitude: -86.2 },
  { name: "Kansas City", latitude: 39.1, longitude: -94.6 },
  { name: "Minneapolis", latitude: 44.9, longitude: -93.3 },
  { name: "Nashville", latitude: 36.2, longitude: -86.8 },
  { name: "St. Louis", latitude: 38.6, longitude: -90.2 },
];
