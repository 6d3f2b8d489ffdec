# Choosing what an operator should add

## The problem

An operator could describe a region and not learn whether it would carry a storm. The simulator knows, but a shore of 750 nodes takes
minutes to play, and there are thousands of pairs of sites that a link could join. Ten minutes on eight cores buy about 24 simulations.

## What was chosen

A flow model ranks the candidates, and three rounds of eight simulations check the best of them. The model only chooses: every gain on the
page is the simulator's.
