# Where the time goes after the stop
