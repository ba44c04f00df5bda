"""The benchmark suites. `benches/run` builds what they need and starts them."""
