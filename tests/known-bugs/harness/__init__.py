"""Starts the clusters and runs the commands of the scripts, with one module per kind of setup."""
