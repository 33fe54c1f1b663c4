# Every fact goes to every node

## The question for a larger machine

At 252 nodes, sending everything costs nothing that shows. Does that hold at 1,000, where a node has sixteen basins' tokens?
Is any agreement late, and does the share on time drop by 0.2 points? Each simulation needs about 27 GB and over a CPU-hour.
