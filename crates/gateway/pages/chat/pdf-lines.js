// @ts-check
// Makes lines and tables of the runs of text on a PDF's page. Distances are in ems, and `y` grows upwards.

/**
 * @typedef {{ text: string, x: number, y: number, width: number, size: number }} Run
 * @typedef {{ text: string, start: number, end: number }} Cell
 */

/** A wider gap parts two cells of a table. */
const CELL_GAP = 1.1;
const RAISED_DIGITS = "⁰¹²³⁴⁵⁶⁷⁸⁹";

/**
 * A page's lines in the order of drawing, with a bar between a row's cells.
 * @param {Run[]} printed
 * @param {{ text: string, rect: number[] }[]} typed Each follows the line that it was typed on, if any.
 */
export function linesOf(printed, typed) {
  /** @type {Run[][]} */
  const lines = [];
  for (const run of printed.filter(({ text }) => text)) {
    const first = lines.at(-1)?.[0];
    const isLevel = first && Math.abs(first.y - run.y) < 0.55 * Math.max(first.size, run.size);
    if (isLevel) lines.at(-1)?.push(run);
    else if (run.text.trim()) lines.push([run]);
  }
  const texts = asTables(lines.map(cellsOf));
  for (const { text, rect } of typed) {
    const isUnder = (/** @type {Run[]} */ [{ y, size }]) => y + size / 2 > rect[1] && y < rect[3];
    const at = lines.findIndex(isUnder);
    if (at < 0) texts.push(text);
    else texts[at] += ` ${text}`;
  }
  return texts;
}

/** @param {Run[]} line */
function cellsOf(line) {
  /** @type {Cell[]} */
  const cells = [];
  let [before, space] = [line[0], ""];
  for (const run of line) {
    if (!run.text.trim()) {
      space = " ";
      continue;
    }
    const isRaised = run.size < 0.9 * before.size && run.y > before.y + 0.15 * before.size;
    const text = isRaised ? run.text.replace(/\d/g, (it) => RAISED_DIGITS[Number(it)]) : run.text;
    const [cell, start, end] = [cells.at(-1), run.x, run.x + run.width];
    if (cell && -overlap(cell, { start, end }) < CELL_GAP * before.size) {
      cell.text += space + text;
      [cell.start, cell.end] = [Math.min(cell.start, start), Math.max(cell.end, end)];
    } else cells.push({ text, start, end });
    [before, space] = [isRaised ? before : run, ""];
  }
  return cells;
}

/** @type {(one: Omit<Cell, "text">, other: Omit<Cell, "text">) => number} */
const overlap = (one, other) => Math.min(one.end, other.end) - Math.max(one.start, other.start);

/**
 * Neighbouring lines of several cells are a table. A row that has fewer cells than the fullest gets an
 * empty one in each column where it has none.
 * @param {Cell[][]} lines
 */
function asTables(lines) {
  /** @type {Cell[][][]} */
  const tables = [];
  lines.forEach((row, at) =>
    row.length > 1 && lines[at - 1]?.length > 1 ? tables.at(-1)?.push(row) : tables.push([row]),
  );
  return tables.flatMap((rows) => {
    const columns = rows.reduce((most, row) => (row.length > most.length ? row : most));
    return rows.map((row) => {
      const texts = columns.map(() => "");
      for (const [at, cell] of row.entries()) {
        const overlaps = columns.map((column) => overlap(column, cell));
        const place = row.length < columns.length ? overlaps.indexOf(Math.max(...overlaps)) : at;
        texts[place] = `${texts[place]} ${cell.text}`.trim();
      }
      return texts.join(" | ").replaceAll("|  |", "| |").trim();
    });
  });
}
