# The final check of the promises of 0.4.0

The tester, a model that wrote none of the product, ran this check. This entry is completed once it has run on the last commit.
