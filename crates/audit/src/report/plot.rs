//! Inline SVG plots.

use maud::{Markup, html};

use super::format::format_number;

const WIDTH: f64 = 520.0;
const HEIGHT: f64 = 280.0;
const MARGIN_LEFT: f64 = 62.0;
const MARGIN_BOTTOM: f64 = 42.0;
const MARGIN: f64 = 14.0;
/// Okabe-Ito colours, distinguishable with colour vision deficiency.
const COLORS: [&str; 5] = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00"];

pub struct Plot<'a> {
    pub title: &'a str,
    pub x_label: &'a str,
    pub y_label: &'a str,
    pub connects_points: bool,
    /// Label and points. A point with a coordinate that is not finite is omitted.
    pub series: Vec<(&'a str, Vec<(f64, f64)>)>,
}

/// A linear axis from 0, with ticks at 1, 2 or 5 times a power of ten.
struct Axis {
    step: f64,
    step_count: u32,
    start_pixel: f64,
    end_pixel: f64,
}

impl Axis {
    fn new(values: impl Iterator<Item = f64>, start_pixel: f64, end_pixel: f64) -> Self {
        let max = values.fold(1.0, f64::max);
        let magnitude = 10f64.powf((max / 6.0).log10().floor());
        let step =
            magnitude * [1.0, 2.0, 5.0].into_iter().find(|factor| max <= 6.0 * factor * magnitude).unwrap_or(10.0);
        Self { step, step_count: (max / step).ceil() as u32, start_pixel, end_pixel }
    }

    fn to_pixel(&self, value: f64) -> f64 {
        let fraction = value / (self.step * f64::from(self.step_count));
        (10.0 * (self.start_pixel + fraction * (self.end_pixel - self.start_pixel))).round() / 10.0
    }

    fn iterate_ticks(&self) -> impl Iterator<Item = (f64, String)> {
        (0..=self.step_count)
            .map(|index| f64::from(index) * self.step)
            .map(|tick| (self.to_pixel(tick), format_number(tick)))
    }
}

impl Plot<'_> {
    pub fn render_figure(mut self) -> Markup {
        self.series.iter_mut().for_each(|(_, points)| points.retain(|(x, y)| x.is_finite() && y.is_finite()));
        let points = || self.series.iter().flat_map(|(_, points)| points);
        let x_axis = Axis::new(points().map(|point| point.0), MARGIN_LEFT, WIDTH - MARGIN);
        let y_axis = Axis::new(points().map(|point| point.1), HEIGHT - MARGIN_BOTTOM, MARGIN);
        let format_point = |&(x, y): &(f64, f64)| format!("{},{} ", x_axis.to_pixel(x), y_axis.to_pixel(y));
        html! {
            figure {
                figcaption { (self.title) }
                svg viewBox={ "0 0 " (WIDTH) " " (HEIGHT) } role="img" aria-label=(self.title) {
                    @for (x, label) in x_axis.iterate_ticks() {
                        line x1=(x) x2=(x) y1=(y_axis.start_pixel) y2=(y_axis.end_pixel) {}
                        text x=(x) y=(y_axis.start_pixel + 16.0) text-anchor="middle" { (label) }
                    }
                    @for (y, label) in y_axis.iterate_ticks() {
                        line x1=(x_axis.start_pixel) x2=(x_axis.end_pixel) y1=(y) y2=(y) {}
                        text x=(x_axis.start_pixel - 6.0) y=(y + 4.0) text-anchor="end" { (label) }
                    }
                    text x=((WIDTH + MARGIN_LEFT) / 2.0) y=(HEIGHT - 6.0) text-anchor="middle" { (self.x_label) }
                    text transform={ "translate(12 " ((HEIGHT - MARGIN_BOTTOM) / 2.0) ") rotate(-90)" }
                        text-anchor="middle" { (self.y_label) }
                    @for ((_, points), color) in self.series.iter().zip(COLORS) {
                        @if self.connects_points {
                            polyline stroke=(color) points=(points.iter().map(format_point).collect::<String>()) {}
                        } @else {
                            @for &(x, y) in points {
                                circle cx=(x_axis.to_pixel(x)) cy=(y_axis.to_pixel(y)) r="2" fill=(color) {}
                            }
                        }
                    }
                }
                .legend {
                    @for ((label, _), color) in self.series.iter().zip(COLORS) {
                        span { span style={ "color:" (color) } { "● " } (label) }
                    }
                }
            }
        }
    }
}

/// Renders a horizontal bar for a table cell; `fraction` is between 0 and 1.
pub fn render_bar(fraction: f64) -> Markup {
    let width = if fraction.is_finite() { 100.0 * fraction } else { 0.0 };
    html! { svg.bar viewBox="0 0 100 8" aria-hidden="true" { rect width=(format!("{width:.1}")) height="8" fill=(COLORS[0]) {} } }
}
