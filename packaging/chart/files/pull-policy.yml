# AlwaysPullImages ignores ephemeral containers, which `kubectl debug` adds. Without a pull, such a
# container is refused a private image that only other namespaces have pulled on its node, and a
# revoked pull secret has no effect on it.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: rackpool-pull-policy}
spec:
  failurePolicy: Fail
  matchConstraints:
    resourceRules:
      - apiGroups: [""]
        apiVersions: [v1]
        operations: [UPDATE]
        resources: [pods/ephemeralcontainers]
  validations:
    # An existing ephemeral container can be neither changed nor removed, and never restarts.
    - expression: >-
        object.spec.?ephemeralContainers.orValue([]).all(container,
        container.imagePullPolicy == 'Always' ||
        oldObject.spec.?ephemeralContainers.orValue([]).exists(old, old.name == container.name))
      message: >-
        an ephemeral container needs imagePullPolicy Always; pass --image-pull-policy=Always to
        kubectl debug
      reason: Forbidden
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: rackpool-pull-policy}
spec: {policyName: rackpool-pull-policy, validationActions: [Deny]}
