# Merging a gesture
