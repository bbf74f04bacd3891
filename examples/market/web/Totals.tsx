import { useQueryState } from "readset/react";
import { Card } from "../../dispatch/web/Card";
import { formatRate } from "../../dispatch/web/format";
import { api } from "./api";

/** The live totals of each equipment type, with a checkbox that filters the board and the map. */
export function Totals({ equipment, onChange }: { equipment: string[]; onChange: (equipment: string[]) => void }) {
  const state = useQueryState(api.market.listTotals);
  const toggleType = (type: string) =>
    onChange(equipment.includes(type) ? equipment.filter((other) => other !== type) : [...equipment, type]);
  return (
    <Card title="Open loads" subtitle="Choose your equipment" state={state}>
      <table>
        <tbody>
          {state.value?.map((total) => (
            <tr key={total.equipment} data-total={total.equipment}>
              <td>
                <label>
                  <input
                    type="checkbox"
                    checked={equipment.includes(total.equipment)}
                    onChange={() => toggleType(total.equipment)}
                  />{" "}
                  {total.equipment}
                </label>
              </td>
              <td className="numeric count">{total.count}</td>
              <td className="numeric rate">{formatRate(total.value)}</td>
            </tr>
          ))}
        </tbody>
      </table>
    </Card>
  );
}
