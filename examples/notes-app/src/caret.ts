// Keeps the caret beside the same words when another device changes the text.

interface Overlap {
  prefixLength: number;
  suffixLength: number;
}

/** Returns the lengths of the common prefix and the common suffix, which do not overlap each other. */
function measureOverlap(left: ArrayLike<string>, right: ArrayLike<string>): Overlap {
  const maxLength = Math.min(left.length, right.length);
  let [prefixLength, suffixLength] = [0, 0];
  while (prefixLength < maxLength && left[prefixLength] === right[prefixLength]) {
    prefixLength += 1;
  }
  while (
    prefixLength + suffixLength < maxLength &&
    left[left.length - 1 - suffixLength] === right[right.length - 1 - suffixLength]
  ) {
    suffixLength += 1;
  }
  return { prefixLength, suffixLength };
}

/** Returns the index of the line in `newLines` that corresponds to `oldLines[oldIndex]`. */
function mapLineIndex(oldLines: string[], newLines: string[], oldIndex: number): number {
  const { prefixLength, suffixLength } = measureOverlap(oldLines, newLines);
  if (oldIndex < prefixLength) {
    return oldIndex;
  } else if (oldIndex >= oldLines.length - suffixLength) {
    return oldIndex + newLines.length - oldLines.length;
  }
  // The most similar changed line wins, and among equals the nearest. A deleted line maps to the one before it.
  const oldLine = oldLines[oldIndex] ?? "";
  let best = { index: Math.max(prefixLength - 1, 0), score: -1 };
  for (let index = prefixLength; index < newLines.length - suffixLength; index += 1) {
    const overlap = measureOverlap(oldLine, newLines[index] ?? "");
    const score = newLines[index] === oldLine ? Infinity : overlap.prefixLength + overlap.suffixLength;
    if (score > best.score || (score === best.score && Math.abs(index - oldIndex) < Math.abs(best.index - oldIndex))) {
      best = { index, score };
    }
  }
  return best.index;
}

/** A `column` in the changed part of `oldLine`, or at its end, maps to the end of `newLine`. */
function mapColumn(oldLine: string, newLine: string, column: number): number {
  const { prefixLength, suffixLength } = measureOverlap(oldLine, newLine);
  if (column >= oldLine.length - suffixLength) {
    return column + newLine.length - oldLine.length;
  }
  return column <= prefixLength ? column : newLine.length;
}

/** Returns the offset in `newText` that corresponds to `offset` in `oldText`. */
export function mapOffset(oldText: string, newText: string, offset: number): number {
  if (offset === oldText.length) {
    return newText.length;
  }
  const [oldLines, newLines] = [oldText.split("\n"), newText.split("\n")];
  const precedingLines = oldText.slice(0, offset).split("\n");
  const column = precedingLines.pop()?.length ?? 0;
  const newIndex = mapLineIndex(oldLines, newLines, precedingLines.length);
  const lineStart = newLines.slice(0, newIndex).reduce((length, line) => length + line.length + 1, 0);
  return lineStart + mapColumn(oldLines[precedingLines.length] ?? "", newLines[newIndex] ?? "", column);
}
