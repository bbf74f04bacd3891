export interface Coordinates {
  latitude: number;
  longitude: number;
}

const MILES_PER_DEGREE_LATITUDE = 69;
const MILES_PER_DEGREE_LONGITUDE = 54;

const CITIES: Record<string, Coordinates> = {
  "Atlanta, GA": { latitude: 33.7, longitude: -84.4 },
  "Boise, ID": { latitude: 43.6, longitude: -116.2 },
  "Charlotte, NC": { latitude: 35.2, longitude: -80.8 },
  "Chicago, IL": { latitude: 41.9, longitude: -87.6 },
  "Columbus, OH": { latitude: 40, longitude: -83 },
  "Dallas, TX": { latitude: 32.8, longitude: -96.8 },
  "Denver, CO": { latitude: 39.7, longitude: -105 },
  "Detroit, MI": { latitude: 42.3, longitude: -83 },
  "El Paso, TX": { latitude: 31.8, longitude: -106.5 },
  "Fresno, CA": { latitude: 36.7, longitude: -119.8 },
  "Houston, TX": { latitude: 29.8, longitude: -95.4 },
  "Kansas City, MO": { latitude: 39.1, longitude: -94.6 },
  "Laredo, TX": { latitude: 27.5, longitude: -99.5 },
  "Memphis, TN": { latitude: 35.1, longitude: -90 },
  "Newark, NJ": { latitude: 40.7, longitude: -74.2 },
  "Omaha, NE": { latitude: 41.3, longitude: -95.9 },
  "Phoenix, AZ": { latitude: 33.4, longitude: -112.1 },
  "Portland, OR": { latitude: 45.5, longitude: -122.7 },
  "Reno, NV": { latitude: 39.5, longitude: -119.8 },
  "Savannah, GA": { latitude: 32.1, longitude: -81.1 },
};

/** Returns the coordinates of `city`, or throws if the city is not served. */
export function locateCity(city: string): Coordinates {
  const coordinates = CITIES[city];
  if (coordinates === undefined) throw new Error(`the city ${JSON.stringify(city)} has no coordinates`);
  return coordinates;
}

/** Returns the distance on a flat map of the United States, in whole miles and at least 1. */
export function measureMiles(from: Coordinates, to: Coordinates): number {
  const north = (to.latitude - from.latitude) * MILES_PER_DEGREE_LATITUDE;
  const east = (to.longitude - from.longitude) * MILES_PER_DEGREE_LONGITUDE;
  return Math.floor(Math.sqrt(north * north + east * east)) + 1;
}
