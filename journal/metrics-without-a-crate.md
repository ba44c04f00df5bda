# Metrics without a crate

## The problem

`/metrics` writes Prometheus's text format by hand. A well-kept crate would be better if it made the code shorter and left every name and label as it is, since operators' dashboards and alerts depend on those.

## Options

Of the file's 223 lines, 61 count requests and write the format. The rest say which figures there are, and any crate needs those too. We wrote the 61 again with each crate, and compared the output.

| Option | Lines | What changes for an operator |
|---|--:|---|
| By hand | 61 | |
| `prometheus-client` 0.26 | 45 | The last bucket's label becomes `le="10.0"`, where it was `le="10"`. The format is OpenMetrics. A family with no samples is not declared |
| `prometheus` 0.14 | 49 | A family with no samples is not declared |

The counts leave out imports, and the changes to each call, which with `prometheus` must name its labels and handle an error.

## The choice

The code stays as it is. `prometheus-client` changes a label. Both crates drop the names of empty families, such as `larch_out_of_touch_timestamp_seconds` in a healthy fleet.
Those declarations let an operator see what can be alerted on, and let a test check that every name in `packaging/alerts.yml` exists. Saving 12 to 16 lines is not worth that and a dependency.

Escaping would have been a reason to switch, but labels hold only members' names, our own words, and a peer's version after it is cut down to letters, digits and `.+-`. If a label ever holds free text, use `prometheus`.
