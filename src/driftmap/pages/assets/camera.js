// A parallel projection: from above, or tilted and turned so that levels come apart.

class Camera {
  centre = [0, 0, 0];
  scale = 1; // Pixels to a metre.
  turn = 0;
  tilt = 0;
  stretch = 1; // Heights are drawn this much greater. Ellipses are not stretched.
  width = 1;
  height = 1;

  /** The directions in the mine of the screen's right and of its down. */
  axes() {
    const [cos, sin] = [Math.cos(this.turn), Math.sin(this.turn)];
    return [
      [cos, -sin, 0],
      [-sin * Math.cos(this.tilt), -cos * Math.cos(this.tilt), -Math.sin(this.tilt)],
    ];
  }

  /** From x, y, z, x, y, z... to x, y, x, y... on the screen. */
  project(points) {
    const [right, down] = this.axes();
    const [cx, cy, cz] = this.centre;
    const pixels = new Float64Array((2 * points.length) / 3);
    for (let i = 0, k = 0; i < points.length; i += 3, k += 2) {
      const x = points[i] - cx,
        y = points[i + 1] - cy,
        z = (points[i + 2] - cz) * this.stretch;
      pixels[k] = this.width / 2 + this.scale * (right[0] * x + right[1] * y);
      pixels[k + 1] = this.height / 2 + this.scale * (down[0] * x + down[1] * y + down[2] * z);
    }
    return pixels;
  }

  sees(x, y, margin) {
    return x > -margin && y > -margin && x < this.width + margin && y < this.height + margin;
  }

  /** Moves the picture by so many pixels. */
  pan(dx, dy) {
    const [right, down] = this.axes();
    for (let i = 0; i < 3; i++) {
      this.centre[i] -= (dx * right[i] + dy * down[i]) / this.scale / (i === 2 ? this.stretch : 1);
    }
  }

  zoom(factor, x, y) {
    const [dx, dy] = [x - this.width / 2, y - this.height / 2];
    this.pan(-dx, -dy);
    this.scale = clamp(this.scale * factor, 1e-6, 1e5);
    this.pan(dx, dy);
  }

  orbit(dx, dy) {
    this.turn += dx / 200;
    this.tilt = clamp(this.tilt - dy / 200, 0, Math.PI / 2);
  }

  /** Shows all the points, between the margins [left, top, right, bottom] that the controls cover. */
  fit(points, margins) {
    if (!points.length) return;
    this.centre = boundsOf(points, 3).map(([low, high]) => (low + high) / 2);
    this.scale = 1;
    const spans = boundsOf(this.project(points), 2);
    const middles = spans.map(([low, high]) => (low + high) / 2);
    this.pan(this.width / 2 - middles[0], this.height / 2 - middles[1]);
    const room = [this.width - margins[0] - margins[2], this.height - margins[1] - margins[3]];
    this.scale = Math.min(...spans.map(([low, high], i) => Math.max(room[i], 50) / Math.max(high - low, 4)));
    this.pan((margins[0] - margins[2]) / 2, (margins[1] - margins[3]) / 2);
  }
}

/** The least and the greatest of each coordinate, in a flat list of points. */
function boundsOf(points, dimension) {
  const bounds = Array.from({ length: dimension }, () => [Infinity, -Infinity]);
  for (let i = 0; i < points.length; i++) {
    const pair = bounds[i % dimension];
    if (points[i] < pair[0]) pair[0] = points[i];
    if (points[i] > pair[1]) pair[1] = points[i];
  }
  return bounds;
}
