"""The main job with ordinary scripts on real files. See bench/README.md."""
