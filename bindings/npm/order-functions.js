// Names each function of a WebAssembly module by its rank in an order that compresses well, for
// `wasm-opt --reorder-functions-by-name`. Usage: node order-functions.js MODULE
import { appendFileSync, readFileSync } from "node:fs";
import { argv } from "node:process";

/** The part of gzip's window of 32 KiB that is left beside a typical function. */
const WINDOW_BYTES = 24_000;
const GRAM_BYTES = 6;
/** A byte sequence that more functions have is almost always in the window. */
const MAX_FUNCTION_COUNT = 400;
const CODE_SECTION_ID = 10;

function readInteger(cursor) {
  let value = 0;
  for (let shift = 0; ; shift += 7) {
    const byte = cursor.bytes[cursor.offset++];
    value |= (byte & 127) << shift;
    if (byte < 128) return value;
  }
}

function readBytes(cursor) {
  const length = readInteger(cursor);
  return cursor.bytes.subarray(cursor.offset, (cursor.offset += length));
}

function encodeInteger(value) {
  return value < 128 ? [value] : [(value & 127) | 128, ...encodeInteger(value >> 7)];
}

function encodeBytes(bytes) {
  return [...encodeInteger(bytes.length), ...bytes];
}

function readBodies(bytes) {
  const module = { bytes, offset: 8 };
  while (bytes[module.offset++] !== CODE_SECTION_ID) readBytes(module);
  const section = { bytes: readBytes(module), offset: 0 };
  return Array.from({ length: readInteger(section) }, () => readBytes(section));
}

/** Returns for each body the byte sequences that it shares with a few others. */
function listSharedGrams(bodies) {
  const gramsByText = new Map();
  const lists = bodies.map((body, index) => {
    const text = body.toString("latin1");
    const grams = [];
    for (let offset = 0; offset + GRAM_BYTES <= text.length; offset++) {
      const key = text.slice(offset, offset + GRAM_BYTES);
      const gram = gramsByText.get(key) ?? { indexes: [], windowCount: 0 };
      if (gram.indexes.at(-1) === index) continue;
      gramsByText.set(key, gram);
      gram.indexes.push(index);
      grams.push(gram);
    }
    return grams;
  });
  return lists.map((grams) =>
    grams.filter(({ indexes }) => indexes.length > 1 && indexes.length <= MAX_FUNCTION_COUNT),
  );
}

/** Repeatedly selects the body that has the most in common with the preceding WINDOW_BYTES. */
function orderBodies(bodies) {
  const grams = listSharedGrams(bodies);
  const scores = new Float64Array(bodies.length);
  const scales = bodies.map((body) => body.length ** -0.7);
  const updateWindow = (index, change) => {
    for (const gram of grams[index]) {
      const wasPresent = gram.windowCount > 0;
      gram.windowCount += change;
      if (wasPresent === gram.windowCount > 0) continue;
      const weight = change / Math.sqrt(gram.indexes.length);
      for (const other of gram.indexes) scores[other] += weight * scales[other];
    }
  };
  const order = [];
  let [windowStart, windowBytes] = [0, 0];
  while (order.length < bodies.length) {
    let best = 0;
    for (let index = 1; index < scores.length; index++) if (scores[index] > scores[best]) best = index;
    scores[best] = -Infinity;
    order.push(best);
    updateWindow(best, 1);
    for (
      windowBytes += bodies[best].length;
      windowBytes - bodies[order[windowStart]].length > WINDOW_BYTES;
      windowStart++
    ) {
      updateWindow(order[windowStart], -1);
      windowBytes -= bodies[order[windowStart]].length;
    }
  }
  return order;
}

const bytes = readFileSync(argv[2]);
const importCount = WebAssembly.Module.imports(new WebAssembly.Module(bytes)).length;
const encodeText = (text) => encodeBytes(new TextEncoder().encode(text));
const names = [];
orderBodies(readBodies(bytes)).forEach((index, rank) => {
  names[index] = [...encodeInteger(importCount + index), ...encodeText(`f${String(rank).padStart(6, "0")}`)];
});
const functionNames = [1, ...encodeBytes([...encodeInteger(names.length), ...names.flat()])];
appendFileSync(argv[2], Uint8Array.from([0, ...encodeBytes([...encodeText("name"), ...functionNames])]));
