# The record and an upgrade, on the code of 0.7.0

[The record](../../tests/record/README.md) runs real nodes under load and faults, and judges what their clients saw. The tester is a model that wrote none of the code.
