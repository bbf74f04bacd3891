import { useState, type KeyboardEvent, type MouseEvent } from "react";
import { useQueryState } from "readset/react";
import type { GeoPoint } from "readset/server";
import { Card } from "../../dispatch/web/Card";
import { formatRate } from "../../dispatch/web/format";
import { HUBS, REGION } from "../app/region";
import { api } from "./api";

// Their ratio keeps distances true in the middle of the region.
const [WIDTH, HEIGHT] = [370, 315];

/** The degrees to the north and to the east by which each key moves the truck. */
const KEY_STEPS: Record<string, [number, number]> = {
  ArrowUp: [0.5, 0],
  ArrowDown: [-0.5, 0],
  ArrowLeft: [0, -0.5],
  ArrowRight: [0, 0.5],
};

function projectPoint({ latitude, longitude }: GeoPoint) {
  return {
    cx: ((longitude - REGION.west) / (REGION.east - REGION.west)) * WIDTH,
    cy: ((REGION.north - latitude) / (REGION.north - REGION.south)) * HEIGHT,
  };
}

export function NearestMap({ equipment }: { equipment: string[] }) {
  const [center, setCenter] = useState<GeoPoint>({ latitude: 40.6, longitude: -88.9 });
  const state = useQueryState(api.market.findNearest, { equipment, ...center });
  const truck = projectPoint(center);

  function moveTruck({ clientX, clientY, currentTarget }: MouseEvent) {
    const { left, top, width, height } = currentTarget.getBoundingClientRect();
    setCenter({
      latitude: REGION.north - ((clientY - top) / height) * (REGION.north - REGION.south),
      longitude: REGION.west + ((clientX - left) / width) * (REGION.east - REGION.west),
    });
  }

  function handleKeyDown(event: KeyboardEvent) {
    const step = KEY_STEPS[event.key];
    if (!step || event.altKey || event.ctrlKey || event.metaKey) return;
    event.preventDefault();
    setCenter(({ latitude, longitude }) => ({
      latitude: Math.min(REGION.north, Math.max(REGION.south, latitude + step[0])),
      longitude: Math.min(REGION.east, Math.max(REGION.west, longitude + step[1])),
    }));
  }

  return (
    <Card
      title="Nearest loads"
      subtitle="Click or use the arrow keys to move your truck"
      state={{ ...state, value: null }}
    >
      <svg
        className="map"
        role="img"
        aria-label="Map"
        viewBox={`0 0 ${WIDTH} ${HEIGHT}`}
        tabIndex={0}
        onClick={moveTruck}
        onKeyDown={handleKeyDown}
      >
        {HUBS.map((hub) => (
          <text key={hub.name} x={projectPoint(hub).cx} y={projectPoint(hub).cy}>
            {hub.name}
          </text>
        ))}
        {state.value?.map((load) => (
          <g key={load._id} data-nearest={load._id}>
            <title>{`${load.reference}, ${load.equipment}, ${formatRate(load.rate)}`}</title>
            <line x1={truck.cx} y1={truck.cy} x2={projectPoint(load).cx} y2={projectPoint(load).cy} />
            <circle {...projectPoint(load)} r={2.5} />
          </g>
        ))}
        <circle className="truck" {...truck} r={5} />
      </svg>
    </Card>
  );
}
