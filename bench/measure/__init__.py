"""Makes docs/measurements.md. bench/README.md says how to run it."""
