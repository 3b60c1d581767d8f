# Lets the user rackpool:NODE, in the group rackpool:nodes, set and remove RackPool's taint on NODE.
# The chart binds the same role to its service account, whose tokens name their pod's node.
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: rackpool-node-taint}
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [get, patch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: rackpool-node-taint}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: rackpool-node-taint}
subjects:
  - {apiGroup: rbac.authorization.k8s.io, kind: Group, name: "rackpool:nodes"}
---
# A role cannot limit a patch to one node or one field, so this policy does.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: rackpool-node-taint}
spec:
  matchConstraints:
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], operations: [UPDATE], resources: [nodes]}
  matchConditions:
    - name: is-rackpool
      expression: >-
        'rackpool:nodes' in request.userInfo.groups ||
        request.userInfo.username.matches('^system:serviceaccount:.*:rackpool-node-taint$')
  validations:
    - expression: >-
        request.userInfo.username == 'rackpool:' + object.metadata.name || object.metadata.name in
        request.userInfo.?extra[?'authentication.kubernetes.io/node-name'].orValue([])
      message: a RackPool user may change only its own node
    # The API server itself changes managedFields, and ignores a change of the status.
    - expression: >-
        [[dyn(object.metadata), dyn(oldObject.metadata)], [dyn(object.spec), dyn(oldObject.spec)]]
        .all(pair, pair.all(side, side.all(field, field in ['managedFields', 'taints'] ||
        pair[0][?field] == pair[1][?field]))) &&
        object.spec.?taints.orValue([]).filter(taint, taint.key != 'rackpool/unavailable') ==
        oldObject.spec.?taints.orValue([]).filter(taint, taint.key != 'rackpool/unavailable') &&
        object.spec.?taints.orValue([]).all(taint,
        taint.effect == 'NoSchedule' || taint in oldObject.spec.?taints.orValue([]))
      message: a RackPool user may change only the taint rackpool/unavailable
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: rackpool-node-taint}
spec: {policyName: rackpool-node-taint, validationActions: [Deny]}
