# A second reading of the remaining changes
