"""Conversion of fitted models to circuits."""
