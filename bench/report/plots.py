"""Draws the plots that benchmark results describe."""

from pathlib import Path

from matplotlib.figure import Figure
from matplotlib.ticker import FormatStrFormatter

from report.results import Json

MAX_MARKED_POINT_COUNT = 20


def draw_plot(plot: Json, path: Path) -> None:
    figure = Figure(figsize=(7, 3.6), layout="constrained")
    axes = figure.subplots()
    for label, points in plot["series"].items():
        axes.plot([x for x, _ in points], [y for _, y in points], label=label,
                  marker="o" if len(points) <= MAX_MARKED_POINT_COUNT else None)
    if plot.get("log_x"):
        axes.set_xscale("log", base=2)
        axes.xaxis.set_major_formatter(FormatStrFormatter("%g"))
    if plot.get("log_y"):
        axes.set_yscale("log")
    else:
        axes.set_ylim(bottom=0)
    axes.set(title=plot["title"], xlabel=plot["x_label"], ylabel=plot["y_label"])
    axes.grid(alpha=0.3)
    axes.legend()
    path.parent.mkdir(parents=True, exist_ok=True)
    figure.savefig(path, dpi=90)
