# Bounding the round trips of a read section

## Runs

An earlier series of these runs was interrupted, and its results were not recorded.

`89d7aee`, separate machines, slowest fence/rollback in ms: 1029/1131 (112,000 segments/s, 1% steal), 998/1085 (113,000, 1%),
1037/1166 (104,000, 4%). All passed. `slow_network.py`, ten runs, all passed: 1158/1389, 1231/1400, 1274/1434, 1230/1379, 1236/1586, 1149/1276, 1317/1468, 1193/1343, 1276/1472, 1177/1298.

`bc41d11`, `slow_network.py`: 1279/1444, 1254/1410, 1211/1411, 1098/1236, 1223/1396, **failed** 1256/1396, **failed** 1208/1371, 1183/1289, 1332/1585, 1235/1421.
