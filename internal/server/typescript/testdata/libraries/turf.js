import * as turf from "@turf/turf";

const cities = [[-87.6298, 41.8781], [-96.797, 32.7767], [-104.9903, 39.7392], [-93.265, 44.9778]];
const [chicago, dallas] = cities;
const route = turf.lineString(cities);
const area = turf.polygon([[...cities, chicago]]);

export default {
  measurements: () => [turf.distance(chicago, dallas, { units: "miles" }), turf.bearing(chicago, dallas), turf.length(route), turf.area(area), turf.rhumbDistance(chicago, dallas)],
  points: () => [turf.destination(chicago, 50, 90), turf.along(route, 1500), turf.centroid(area), turf.nearestPointOnLine(route, [-95, 38]), turf.toMercator(chicago)],
  predicates: () => [turf.booleanPointInPolygon([-95, 40], area), turf.booleanIntersects(route, area), turf.nearestPoint([-95, 35], turf.points(cities))],
  shapes: () => [turf.bbox(route), turf.circle(chicago, 80, { steps: 8 }), turf.convex(turf.points(cities)), turf.simplify(route, { tolerance: 9 })],
  clipping: () => [turf.intersect, turf.union].map((combine) => combine(turf.featureCollection([area, turf.bboxPolygon([-95, 30, -80, 40])]))),
  buffers: () => turf.buffer(turf.point(chicago), 10, { steps: 2 }),
};
