// JSON that keeps each number's source text. JavaScript equates 1.0 with 1, but trainers do not.

const sourcesByHolder = new WeakMap();

export function parseJson(text) {
  return JSON.parse(text, function recordSource(key, value, { source }) {
    if (Number.isInteger(value) && source !== String(value)) {
      sourcesByHolder.set(this, (sourcesByHolder.get(this) ?? new Map()).set(key, source));
    }
    return value;
  });
}

/** Return the JSON text of `holder[key]`, a part of a result of `parseJson`. */
export function formatJson(holder, key) {
  const value = holder[key];
  if (value === null || typeof value !== "object") return sourcesByHolder.get(holder)?.get(String(key)) ?? JSON.stringify(value);
  if (Array.isArray(value)) return `[${value.map((_, index) => formatJson(value, index)).join(", ")}]`;
  return `{${Object.keys(value).map((name) => `${JSON.stringify(name)}: ${formatJson(value, name)}`).join(", ")}}`;
}
