import Decimal from "decimal.js";

const Precise = Decimal.clone({ precision: 50, rounding: Decimal.ROUND_HALF_EVEN });

export default {
  arithmetic: () => ["plus", "minus", "times", "div", "mod", "pow", "cmp"].map((name) => new Decimal("1234.1")[name](0.2)),
  functions: () => ["sqrt", "cbrt", "ln", "exp", "sin", "atan"].map((name) => new Precise("2.5")[name]()),
  formats: () => [new Precise("2.665").toFixed(2), new Decimal(1e21).toString(), new Decimal(255.5).toHex(), new Decimal(0.125).toFraction(), Decimal.sum(0.1, 0.2).toNumber()],
  errors() {
    try {
      return new Decimal("1,5");
    } catch (error) {
      return error.message;
    }
  },
};
