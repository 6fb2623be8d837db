// A figure's recent past, as a line under it. Only this tab keeps it.

const POINTS = 60;
const HEIGHT = 100;

export class Trend {
  values = [];

  constructor(svg) {
    svg.setAttribute("viewBox", `0 0 ${POINTS - 1} ${HEIGHT}`);
    svg.setAttribute("preserveAspectRatio", "none");
    [this.area, this.line] = ["area", "line"].map((name) => {
      const path = svg.appendChild(document.createElementNS(svg.namespaceURI, "path"));
      path.classList.add(name);
      return path;
    });
  }

  /** The scale starts at zero, so that a wobble does not look like an event. */
  add(value) {
    this.values = [...this.values, value].slice(-POINTS);
    const top = 1.1 * Math.max(...this.values, 1);
    const first = POINTS - this.values.length;
    const points = this.values.map((each, index) => `${first + index},${HEIGHT * (1 - each / top)}`);
    this.line.setAttribute("d", `M${points.join(" ")}`);
    this.area.setAttribute("d", `M${points.join(" ")} V${HEIGHT} H${first} Z`);
  }
}
