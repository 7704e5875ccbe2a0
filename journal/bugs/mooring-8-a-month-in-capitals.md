# mooring-8: A month in capitals

See [pennant-3](pennant-3-more-respelled-dates.md).
