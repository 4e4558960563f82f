# A camera's mount is an unknown of the calibration

## Real logs
